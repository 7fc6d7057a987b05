// Formats numbers and times.

const COMPACT_FORMAT = new Intl.NumberFormat('en', { notation: 'compact', maximumSignificantDigits: 3 });
const TIME_FORMAT = new Intl.DateTimeFormat('en-GB', { month: 'short', day: 'numeric', hour: '2-digit', minute: '2-digit' });

export const compareNames = new Intl.Collator('en', { numeric: true }).compare;

export function formatCount(count) {
  return count.toLocaleString('en');
}

export function formatQuantity(count, singular, plural = `${singular}s`) {
  return `${formatCount(count)} ${count === 1 ? singular : plural}`;
}

/** Returns the class of a table column with these attribute values. Only text wraps, and a large integer arrives as a string. */
export function selectColumnClass(values) {
  return values.every((value) => /^-?\d{0,19}$/.test(value ?? '')) ? '' : 'text';
}

export function formatCompactCount(count) {
  return COMPACT_FORMAT.format(count);
}

export function formatBytes(byteCount) {
  const exponent = Math.min(5, Math.floor(Math.log10(Math.max(1, byteCount)) / 3));
  return `${Number((byteCount / 1000 ** exponent).toPrecision(3))} ${['B', 'kB', 'MB', 'GB', 'TB', 'PB'][exponent]}`;
}

export function formatSeconds(seconds) {
  if (seconds >= 120) {
    return `${Math.floor(Math.round(seconds) / 60)} min ${Math.round(seconds) % 60} s`;
  }
  return seconds >= 1 ? `${Number(seconds.toPrecision(3))} s` : `${Number((seconds * 1000).toPrecision(3))} ms`;
}

/** Formats an ISO 8601 time in the browser's time zone. */
export function formatTime(time) {
  return TIME_FORMAT.format(new Date(time));
}

export function sumValues(values) {
  return values.reduce((sum, value) => sum + value, 0);
}

/** Names the rows that `answer` covers. */
export function describeRows(query, answer) {
  return [answer.version > 0 && `version ${answer.version}`, query.include_unindexed && 'the unindexed rows'].filter(Boolean).join(' and ');
}
