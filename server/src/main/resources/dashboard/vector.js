// Parses a typed or pasted vector. The result never depends on the dimension, so a wrong length cannot change the values.

const POINT_NUMBER = /^[+-]?(\d+\.?\d*|\.\d+)(e[+-]?\d+)?$/i;
const COMMA_NUMBER = /^[+-]?\d+(,\d+)?(e[+-]?\d+)?$/i;
const THOUSANDS_NUMBER = /^[+-]?[1-9]\d{0,2},\d{3}$/;

/** A number whose comma cannot separate two integers: a leading zero follows it, -0 precedes it, or it has an exponent. */
const CERTAIN_COMMA_NUMBER = /,0\d|^-0,|e/i;

/** A single number in parentheses, which a spreadsheet's accounting format shows for a negative one. */
const PARENTHESIZED_NUMBER = /(?<![\w.])\(\s*(\d*[.,]?\d+|\d+\.)(e[+\u2212-]?\d+)?\s*\)/i;
const SEPARATOR = /\s*[,;]\s*|\s+/;
const SEPARATOR_WITHOUT_COMMA = /\s*;\s*|\s+/;

/** Accepts a JSON array, a printed NumPy or PyTorch array, or a row or column of a spreadsheet. `name` is for errors. */
export function parseVector(name, text) {
  if (/\.\.\.|…/.test(text)) {
    throw new Error(`${name} is abbreviated with '...'; print all of its values, in NumPy with tolist()`);
  }
  const negativeNumber = text.match(PARENTHESIZED_NUMBER)?.[0];
  if (negativeNumber !== undefined && !(negativeNumber === text.trim() && negativeNumber.includes(','))) {
    throw new Error(`${name} is ambiguous: '${negativeNumber}' may be negative; write a minus sign, or omit the parentheses`);
  }
  if (/\][\s,;]*\[|\)[\s,;]*\(/.test(text)) {
    throw new Error(`${name} has several rows; enter one`);
  }
  if (!/[[({]/.test(text)) {
    checkCells(name, text.trim());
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
export function parseScalar(name, text) {
  checkDecimalCommas(name, [text.trim()]);
  return parseNumber(name, text);
}

/** Throws unless `text`, which has no brackets, is one row or one column without an empty cell. A row may continue after a separator. */
function checkCells(name, text) {
  if (/\t *\t|\n\s*\n/.test(text)) {
    throw new Error(`${name} has an empty cell`);
  }
  const lines = text.split(/(?<![,;]\s*)\n/).map((line) => line.trim());
  if (lines.length === 1) {
    return;
  }
  if (lines.some((line) => SEPARATOR_WITHOUT_COMMA.test(line) || (line.includes(',') && !COMMA_NUMBER.test(line.replaceAll('"', '').replace('\u2212', '-'))))) {
    throw new Error(`${name} has several rows; enter one`);
  }
  if (lines.every((line) => line.includes(',')) && !lines.some((line) => CERTAIN_COMMA_NUMBER.test(line))
    && !lines.every((line) => line.startsWith('0,'))) {
    throw new Error(`${name} is ambiguous: '${lines[0]}' may be a number with a decimal comma or one of several rows; `
      + 'separate the values of one vector with semicolons');
  }
}

/** Throws if every comma in `fields` may also separate thousands. */
function checkDecimalCommas(name, fields) {
  const commaFields = fields.filter((field) => field.includes(','));
  if (commaFields.length > 0 && commaFields.every((field) => THOUSANDS_NUMBER.test(field))) {
    throw new Error(`${name} is ambiguous: the comma in '${commaFields[0]}' may be a decimal comma or a thousands separator; `
      + `write either ${commaFields[0].replace(',', '.')} or ${commaFields[0].replace(',', '')}`);
  }
}

function parseNumber(name, text) {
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
    checkDecimalCommas(name, fields);
    return fields;
  }
  const hasOtherSeparator = list.split(/[,\n]/).some((value) => SEPARATOR_WITHOUT_COMMA.test(value.trim()));
  if (hasOtherSeparator || list.split(/, +/).every((value) => COMMA_NUMBER.test(value))) {
    throw new Error(`${name} is ambiguous: a comma in '${commaField}' may be a decimal comma or a separator; `
      + 'write either 0.5, 1.25 or 0,5; 1,25');
  }
  return list.split(SEPARATOR);
}
