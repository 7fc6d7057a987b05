package org.gngtree.formats.text;

import java.util.Arrays;
import java.util.Locale;
import org.gngtree.formats.reader.InvalidVectorFileException;

/** The field separators of delimited text. Of those that give the same rows, the first is used. */
enum Separator {
    TAB('\t'),
    SEMICOLON(';'),
    BAR('|'),
    COMMA(','),
    SPACE(' ');

    private final char character;

    Separator(char character) {
        this.character = character;
    }

    /** Parses the value of {@code --separator}. */
    static Separator parseOption(String location, String value) throws InvalidVectorFileException {
        return Arrays.stream(values())
                .filter(separator -> separator.name().equalsIgnoreCase(value)
                        || value.replace("\\t", "\t").equals(String.valueOf(separator.character)))
                .findFirst()
                .orElseThrow(() -> new InvalidVectorFileException(
                        location, "--separator must be comma, semicolon, tab, bar or space, got '" + value + "'"));
    }

    char getCharacter() {
        return character;
    }

    String getOptionValue() {
        return name().toLowerCase(Locale.ROOT);
    }
}
