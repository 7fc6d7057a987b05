// Parses a typed or pasted vector. The result never depends on the dimension, so a wrong length cannot change the values.

const POINT_NUMBER = /^[+-]?(\d+\.?\d*|\.\d+)(e[+-]?\d+)?$/i;
const COMMA_NUMBER = /^[+-]?\d+(,\d+)?(e[+-]?\d+)?$/i;
const SEPARATOR = /\s*[,;]\s*|\s+/;
const SEPARATOR_WITHOUT_COMMA = /\s*;\s*|\s+/;

/** Accepts a JSON array, a printed NumPy or PyTorch array, or a row or column of a spreadsheet. `name` is for errors. */
export function parseVector(name, text) {
  if (/\.\.\.|…/.test(text)) {
    throw new Error(`${name} is abbreviated with '...'; print all of its values, in NumPy with tolist()`);
  }
  if (/\][\s,;]*\[/.test(text)) {
    throw new Error(`${name} has several rows; enter one`);
  }
  const list = extractValueList(text);
  if (list === '') {
    throw new Error(`${name} is empty`);
  }
  return splitValues(name, list).map((value, index) => {
    if (value === '') {
      throw new Error(`${name} has no value at index ${index}`);
    }
    return parseNumber(name, value);
  });
}

/** Accepts a decimal point or a decimal comma. A number field may drop the comma, and so read 0,25 as 25. */
export function parseNumber(name, text) {
  const value = text.trim().replace(',', '.');
  if (!POINT_NUMBER.test(value) || !Number.isFinite(Number(value))) {
    throw new Error(`${name} contains '${text}', which is not a finite number`);
  }
  return Number(value);
}

/** Removes calls such as `np.float32(`, keyword arguments such as `dtype=float32`, brackets, quotes and a final separator. */
function extractValueList(text) {
  return text
    .replace(/\]\s*,\s*\w+\s*=[^[\]]*\)\s*$/, ']')
    .replace(/\b[a-z][\w.]*\(/gi, '(')
    .replace(/["']\s*,|,\s*["']/g, ';')
    .replace(/[[\](){}"']/g, ' ')
    .replaceAll('\u2212', '-')
    .replace(/[,;]\s*$/, '')
    .trim();
}

/** A comma between digits is a decimal comma if only semicolons or white space separate the values. */
function splitValues(name, list) {
  const fields = list.split(SEPARATOR_WITHOUT_COMMA);
  const commaField = fields.find((field) => /\d,\d/.test(field));
  if (commaField === undefined || fields.length === 1) {
    return list.split(SEPARATOR);
  }
  if (fields.every((field) => COMMA_NUMBER.test(field))) {
    return fields;
  }
  const hasOtherSeparator = list.split(/[,\n]/).some((value) => SEPARATOR_WITHOUT_COMMA.test(value.trim()));
  if (hasOtherSeparator || list.split(/, +/).every((value) => COMMA_NUMBER.test(value))) {
    throw new Error(`${name} is ambiguous: a comma in '${commaField}' may be a decimal comma or a separator; `
      + 'write either 0.5, 1.25 or 0,5; 1,25');
  }
  return list.split(SEPARATOR);
}
