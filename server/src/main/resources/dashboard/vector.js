// Parses a typed or pasted vector in the forms that journal/dashboard-diagnosis.md lists. Every character must belong to the form.
// The result never depends on the dimension, so a wrong length cannot change the values.

const NUMBER = /^[+-]?(\d+\.?\d*|\d+,\d+|\.\d+)(e[+-]?\d+)?$/i;
const THOUSANDS_NUMBER = /^[+-]?[1-9]\d{0,2},\d{3}$/;
const INTEGER_PAIR = /^(0|[+-]?[1-9]\d*),(0|[1-9]\d*)$/;

const PRINTED_ARRAY = /^(?:(?:np\.)?array|(?:torch\.)?tensor)\((\[.*\])(?:,\s*\w+=[^[\]]*)?\)$/s;
const BRACKETED_LIST = /^(?:\[\s*\[(.*)\]\s*\]|\[(.*)\]|\{(.*)\}|\((.*,.*)\))$/s;
const WRAPPED_NUMBER = /^(?:"(.*)"|'(.*)'|np\.(?:float|u?int)\d+\((.*)\))$/;

const LINE_BREAK = /\n/;
const SPACES = /(?<![, ]) +(?![, ])/;
const COMMA = /,/;
const MIXED_SEPARATORS = /[ \r]*[,;][ \r]*| +/;

/** Cells of a spreadsheet, or a comma or space that may lie inside a number. Only a list without these may mix separators. */
const NEEDS_SINGLE_SEPARATOR = /[\t\n]|\d,\d|(?<![\d.])\d{1,3} \d{3}(?!\d)/;

/** The separator of such a list is the first of these that occurs in it. */
const SEPARATORS = [/;/, /\t/, LINE_BREAK, /(?<=["']) *, *(?=["'])/, SPACES, COMMA];

/** Returns the numbers of `text`, or throws an error that starts with `name`. */
export function parseVector(name, text) {
  if (/\.\.\.|…/.test(text)) {
    throw new Error(`${name} is abbreviated with '...'; print all of its values, in NumPy with tolist()`);
  }
  const list = extractList(text.trim().replaceAll('\u2212', '-'));
  if (list === '') {
    throw new Error(`${name} is empty`);
  }
  const separator = NEEDS_SINGLE_SEPARATOR.test(list) ? SEPARATORS.find((candidate) => candidate.test(list)) : MIXED_SEPARATORS;
  const fields = list.split(separator).map((field) => field.trim().replace(WRAPPED_NUMBER, '$1$2$3'));
  checkSingleRow(name, list, separator, fields);
  if (fields.includes('')) {
    throw new Error(`${name} has no value at index ${fields.indexOf('')}`);
  }
  if (separator === COMMA && /\d,\d/.test(list) && /, /.test(list)) {
    throw new Error(`${name} is ambiguous: only some of its commas precede a space, so the others may be decimal commas; `
      + 'write either 0.5, 1.25 or 0,5; 1,25');
  }
  // This is what splitting leaves of a single number such as 0,05, 1 000 or -0,5.
  const fragment = fields.find((field) => /^0\d/.test(field) || (field === '-0' && /-0,\d/.test(list)));
  if ((separator === COMMA || separator === SPACES) && fragment !== undefined) {
    throw new Error(`${name} is ambiguous: '${fragment}' may be part of a number with a decimal comma or a thousands `
      + 'separator; write numbers like 0.05 and 1000');
  }
  return parseNumbers(name, fields);
}

/** Accepts a decimal point or a decimal comma. A number field may drop the comma, and so read 0,25 as 25. */
export function parseScalar(name, text) {
  return parseNumbers(name, [text.trim()])[0];
}

/** A number field would drop a comma, and so read 1,5 as 15. The node checks the range. */
export function parseCount(name, text) {
  if (!/^\d{1,9}$/.test(text.trim())) {
    throw new Error(`${name} is '${text}', but must be a whole number without separators, like 10`);
  }
  return Number(text);
}

/**
 * Removes the brackets, a final separator, and the line feeds that continue a row: inside brackets or after a separator.
 * The latter become carriage returns, which separate nothing and are trimmed from the fields.
 */
function extractList(text) {
  const array = text.replace(PRINTED_ARRAY, '$1');
  const list = array.replace(BRACKETED_LIST, '$1$2$3$4').trim().replace(/([,;])\s*\n\s*/g, '$1\r').replace(/[,;]$/, '');
  return BRACKETED_LIST.test(array) ? list.replace(/\s*\n\s*/g, ' ') : list;
}

/** Throws unless `list` is one row or one column. */
function checkSingleRow(name, list, separator, fields) {
  const isColumn = separator === LINE_BREAK && fields.every((field) => NUMBER.test(field) || !/[ ,]/.test(field));
  if (/\][\s,;]*\[|\)[\s,;]*\(/.test(list) || (LINE_BREAK.test(list) && !isColumn)) {
    throw new Error(`${name} has several rows; enter one`);
  }
  if (LINE_BREAK.test(list) && fields.every((field) => INTEGER_PAIR.test(field))
    && !fields.every((field) => field.startsWith('0,'))) {
    throw new Error(`${name} is ambiguous: '${fields[0]}' may be a number with a decimal comma or one of several rows; `
      + 'separate the values of one vector with semicolons');
  }
}

function parseNumbers(name, fields) {
  const values = fields.map((field) => parseNumber(name, field));
  const commaFields = fields.filter((field) => field.includes(','));
  const hasPoint = fields.some((field) => field.includes('.'));
  if (commaFields.length > 0 && (hasPoint || commaFields.every((field) => THOUSANDS_NUMBER.test(field)))) {
    throw new Error(`${name} is ambiguous: the comma in '${commaFields[0]}' may be a decimal comma or a thousands separator; `
      + `write either ${commaFields[0].replace(',', '.')} or ${commaFields[0].replace(',', '')}`);
  }
  return values;
}

function parseNumber(name, field) {
  const value = Number(field.replace(',', '.'));
  if (!NUMBER.test(field) || !Number.isFinite(value)) {
    throw new Error(`${name} contains '${field}', which is not a finite number like -1234.5 or 1e-3`);
  }
  return value;
}
