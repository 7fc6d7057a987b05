package org.gngtree.cli;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** {@code --skip-imported} refuses a file that has a part of the rows of a held file. */
class OverlappingFileIT extends ImportFixture {
    @ParameterizedTest
    @CsvSource({"3700, 7000", "3990, 4000", "1700, 1720", "0, 1200", "2200, 9000"})
    void rotatedLogIsRefused(int firstRow, int endRow) throws IOException {
        writeFile("1.csv", formatRows(1000, 4000));
        assertRowCount(importNewFiles(), 3000);
        writeFile("2.csv", formatRows(firstRow, endRow));

        importNewFiles().assertFailure("2.csv", "--id 1");
    }

    @ParameterizedTest
    @CsvSource({"1, 3000", "300, 5000", "1000, 1500"})
    void shuffledCopyThatHasLostRowsIsRefused(int firstRow, int endRow) throws IOException {
        writeFile("1.csv", formatRows(0, 3000));
        assertRowCount(importNewFiles(), 3000);
        List<String> lines =
                new ArrayList<>(formatRows(firstRow, endRow).lines().toList());
        Collections.shuffle(lines, new Random(1));
        writeFile("2.csv", String.join("\n", lines));

        importNewFiles().assertFailure("2.csv", "--id 1");
    }

    @ParameterizedTest
    @CsvSource({"100, 600, true", "101, 600, false", "0, 600, false", "110, 600, true"})
    void twoVersionsInOneCommandAreRefused(int firstRow, int endRow, boolean isReversed) throws IOException {
        writeFile("1.csv", formatRows(100, 600));
        List<String> lines = formatRows(firstRow, endRow).lines().toList();
        writeFile("2.csv", String.join("\n", isReversed ? lines.reversed() : lines));

        importNewFiles().assertFailure("1.csv", "2.csv", "another version");
    }

    /** The long file repeats so many of its rows that it contains most possible ones. */
    @Test
    void longFileThatContainsAShortOneByChanceIsAppended() throws IOException {
        writeFile("1.csv", formatRows(0, 16));
        assertRowCount(importNewFiles(), 16);
        List<String> lines = new ArrayList<>(
                (formatRows(0, 1000) + formatRows(400, 1000)).lines().toList());
        Collections.shuffle(lines, new Random(1));
        writeFile("2.csv", String.join("\n", lines));

        assertRowCount(importNewFiles(), 1616);
    }

    @Test
    void sparseFilesWithEqualSamplesAreAppended() throws IOException {
        for (int day = 1; day <= 2; day++) {
            StringBuilder rows = new StringBuilder();
            for (int row = 0; row < 300; row++) {
                int value = row % 16 == 0 && row < 64 ? row : row % 4 == day ? 1 : 0;
                rows.append(formatRows(value, value + 1));
            }
            writeFile(day + ".csv", rows.toString());

            assertRowCount(importNewFiles(), 300L * day);
        }
    }

    @Test
    void sortedFilesWithSimilarRunLengthsAreAppended() throws IOException {
        for (int day = 1; day <= 2; day++) {
            StringBuilder rows = new StringBuilder();
            for (int row = 0; row < 5000; row++) {
                int value = (row + day) / 500;
                rows.append(formatRows(value, value + 1));
            }
            writeFile(day + ".csv", rows.toString());

            assertRowCount(importNewFiles(), 5000L * day);
        }
    }

    @Test
    void sparseSignalsOnAFixedAxisAreAppended() throws IOException {
        Random random = new Random(1);
        for (int day = 0; day < 30; day++) {
            writeFile(
                    day + ".csv",
                    IntStream.range(0, 288)
                            .mapToObj(row -> row + ".5," + (random.nextInt(10) == 0 ? random.nextFloat() : 0f) + "\n")
                            .collect(Collectors.joining()));
        }

        assertRowCount(importNewFiles(), 30 * 288);
    }

    @Test
    @ExpectedToFail("K219: an axis that is constant in the first 1,024 rows does not make a file sparse")
    void sparseSignalsThatStartWithManyZerosAreAppended() throws IOException {
        Random random = new Random(1);
        for (int day = 1; day <= 2; day++) {
            StringBuilder rows = new StringBuilder();
            for (int row = 0; row < 8640; row++) {
                boolean hasSignal = row / 3000 == day && row % 3000 < 700;
                rows.append(row + ".5," + (hasSignal ? random.nextFloat() : 0f) + "\n");
            }
            writeFile(day + ".csv", rows.toString());
        }

        assertRowCount(importNewFiles(), 2 * 8640);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void editedCopyWithAPiecewiseConstantAxisIsRefused(boolean isFlag) throws IOException {
        for (int version = 1; version <= 2; version++) {
            StringBuilder rows = new StringBuilder();
            for (int row = 0; row < 5000; row++) {
                int lastValue = isFlag ? (row == 3000 ? 1 : 0) : row / 2000;
                rows.append(row + ".5," + (row % 10 == 5 ? row * version : row) + ".25," + lastValue + ".5\n");
            }
            writeFile(version + ".csv", rows.toString());
        }

        importNewFiles().assertFailure("another version");
    }

    @Test
    void denseCopyWithEveryTenthRowEditedIsRefused() throws IOException {
        for (int version = 1; version <= 2; version++) {
            StringBuilder rows = new StringBuilder();
            for (int row = 0; row < 1000; row++) {
                rows.append(row + ".5," + (row % 10 == 5 ? row * version : row) + ".25\n");
            }
            writeFile(version + ".csv", rows.toString());
        }

        importNewFiles().assertFailure("another version");
    }

    @ParameterizedTest
    @CsvSource({"100, 3, false", "5000, 250, true"})
    void copyWithAdjacentEditedRowsIsRefused(int rowCount, int editedRowCount, boolean hasConstantAxis)
            throws IOException {
        for (int version = 1; version <= 2; version++) {
            StringBuilder rows = new StringBuilder();
            for (int row = 0; row < rowCount; row++) {
                boolean isEdited = row >= 31 && row < 31 + editedRowCount;
                rows.append(row + ".5," + (isEdited ? row * version : row) + (hasConstantAxis ? ".25,7.5\n" : ".25\n"));
            }
            writeFile(version + ".csv", rows.toString());
        }

        importNewFiles().assertFailure("another version");
    }

    @ParameterizedTest
    @CsvSource({"30, 2, false", "30, 3, true", "16, 2, true", "160, 20, false"})
    void shortCopyWithEditedRowsIsRefused(int rowCount, int editedRowCount, boolean isReversed) throws IOException {
        List<String> lines = new ArrayList<>(IntStream.range(0, rowCount)
                .mapToObj(row -> row + ".5," + row + ".25")
                .toList());
        writeFile("1.csv", String.join("\n", lines));
        assertRowCount(importNewFiles(), rowCount);
        lines.subList(3, 3 + editedRowCount).replaceAll(line -> "-" + line);
        writeFile("2.csv", String.join("\n", isReversed ? lines.reversed() : lines));

        importNewFiles().assertFailure("2.csv", "--id 1");
    }

    @Test
    void shortSignalWithoutAnEventIsAppended() throws IOException {
        writeFile("1.csv", formatRows(0, 3) + "3.5,7.25\n4.5,8.25\n" + formatRows(5, 24));
        assertRowCount(importNewFiles(), 24);
        writeFile("2.csv", formatRows(0, 24));

        assertRowCount(importNewFiles(), 48);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 10, 100})
    void filteredCopyIsRefused(int omissionPeriod) throws IOException {
        writeFile("1.csv", formatRows(0, 3000));
        assertRowCount(importNewFiles(), 3000);
        writeFile(
                "2.csv",
                IntStream.range(0, 3000)
                        .filter(row -> row % omissionPeriod != 1)
                        .mapToObj(row -> formatRows(row, row + 1))
                        .collect(Collectors.joining()));

        importNewFiles().assertFailure("--id 1");
    }

    @Test
    @ExpectedToFail("K219: signals that differ in under 1/32 of their rows equal a corrected copy")
    void signalsWithOnePeakEachAreAppended() throws IOException {
        for (int day = 1; day <= 2; day++) {
            int peakRow = 100 * day;
            writeFile(day + ".csv", formatRows(0, peakRow) + peakRow + ".5,7.5\n" + formatRows(peakRow + 1, 288));
        }

        assertRowCount(importNewFiles(), 2 * 288);
    }

    /** The held file has nearly every possible row, and the new files repeat few or none of their own. */
    @Test
    void independentFilesWhoseRowsOccurInALargeFileAreAppended() throws IOException {
        Random random = new Random(1);
        long totalRowCount = 0;
        for (int rowCount : new int[] {20_000, 40, 150, 900, 3000}) {
            writeFile(
                    rowCount + ".csv",
                    random.ints(rowCount, 0, 5000)
                            .mapToObj(row -> formatRows(row, row + 1))
                            .collect(Collectors.joining()));
            totalRowCount += rowCount;

            assertRowCount(importNewFiles(), totalRowCount);
        }
    }

    @Test
    void filesThatStartAndEndWithManyReferenceRowsAreAppended() throws IOException {
        for (int day = 1; day <= 2; day++) {
            writeFile(day + ".csv", formatRows(0, 200) + formatRows(1000 * day, 1000 * (day + 1)) + formatRows(0, 200));

            assertRowCount(importNewFiles(), 1400L * day);
        }
    }

    @Test
    void excerptBetweenTwoAnchorsIsFoundInTheIndex() throws IOException {
        writeFile("1.csv", formatRows(0, 100_000));
        assertRowCount(importNewFiles(), 100_000);
        buildIndex();
        writeFile("2.csv", formatRows(200_000, 200_010));
        assertRowCount(importNewFiles(), 100_010);
        writeFile("3.csv", formatRows(5, 15));

        importNewFiles().assertFailure("3.csv", "--id 1");
    }

    @Test
    @ExpectedToFail("K5: an excerpt between two anchors is not found before its rows are indexed")
    void excerptBetweenTwoAnchorsIsRefusedWithoutAnIndex() throws IOException {
        writeFile("1.csv", formatRows(0, 100_000));
        assertRowCount(importNewFiles(), 100_000);
        writeFile("2.csv", formatRows(5, 15));

        importNewFiles().assertFailure("--id 1");
    }

    @Test
    @ExpectedToFail("K5: a short overlap equals reference rows that end one file and start the next")
    void rotatedLogWithAShortOverlapIsRefused() throws IOException {
        writeFile("1.csv", formatRows(0, 300));
        assertRowCount(importNewFiles(), 300);
        writeFile("2.csv", formatRows(280, 600));

        importNewFiles().assertFailure("--id 1");
    }
}
