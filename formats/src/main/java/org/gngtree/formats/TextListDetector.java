package org.gngtree.formats;

/** Finds the number lists of one text column. Free text can have a cell of only numbers, such as a line of a table. */
final class TextListDetector {
    private long listCount;
    private long freeTextCount;
    private int lastFreeTextHash;

    /** Returns the list in the column's next {@code cell}, if the column has had more lists than free text. */
    TextList parseCell(String cell) {
        String text = cell.strip();
        TextList list = TextList.parseText(text);
        if (list.length() > 0) {
            listCount++;
        } else if (isFreeText(text) && text.hashCode() != lastFreeTextHash) {
            // A repeated marker of a missing list, such as "failed", counts once.
            lastFreeTextHash = text.hashCode();
            freeTextCount++;
        }
        return listCount > freeTextCount ? list : TextList.NONE;
    }

    static boolean isFreeText(String text) {
        return !text.startsWith("[") && !DecimalNumbers.isValue(text) && !DecimalNumbers.isPlaceholder(text);
    }
}
