package org.gngtree.cli.console;

import java.io.IOException;
import java.time.Duration;
import org.gngtree.core.data.RowSource;

/** Reports each pass over a {@link RowSource} on a progress bar. A pass shorter than a second shows nothing. */
public record ProgressRowSource(RowSource rows, Console console, String title) implements RowSource {
    private static final long UNRESPONSIVE_NANOS = Duration.ofSeconds(1).toNanos();

    @Override
    public int getDimension() {
        return rows.getDimension();
    }

    @Override
    public long getRowCount() {
        return rows.getRowCount();
    }

    @Override
    public void readBlocks(int maxBlockRowCount, BlockConsumer consumer) throws IOException {
        long startNanos = System.nanoTime();
        long totalRowCount = rows.getRowCount();
        try (ProgressBar progressBar = console.startProgressBar(title)) {
            rows.readBlocks(maxBlockRowCount, block -> {
                if (System.nanoTime() - startNanos > UNRESPONSIVE_NANOS) {
                    progressBar.updateProgress((double) block.getIds()[0] / totalRowCount, totalRowCount + " rows");
                }
                consumer.acceptBlock(block);
            });
        }
    }
}
