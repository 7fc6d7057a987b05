package org.gngtree.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Random;
import org.gngtree.api.ImportRequest;
import org.gngtree.client.GngTreeClient;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Valid files whose values resemble those of a file that would be misread. */
class RareRefusalIT extends ImportFixture {
    @Test
    @ExpectedToFail("K252: Base64 of light grey pixels resembles float32 values")
    void encodedPixelsAreNoSecondList() throws IOException {
        byte[] pixels = new byte[1024];
        Random random = new Random(1);
        for (int index = 0; index < pixels.length; index++) {
            pixels[index] = (byte) random.nextInt(185, 200);
        }
        String text = Base64.getEncoder().encodeToString(pixels);
        Path file = writeFile("1.jsonl", "{\"embedding\": [1.5, 2.5], \"pixels\": \"" + text + "\"}\n");

        assertRowCount(runImport(file), 1);
    }

    @Test
    @ExpectedToFail("K252: the first of two column ranges with the stored values names the axes")
    void columnWithTheValuesOfAnAxisIsNoAxis() throws IOException {
        Path first = writeFile("1.csv", "raw,x,y\n0.0,0.0,0.0\n");
        try (GngTreeClient client = createClient()) {
            long importId =
                    client.beginImport(dataset, new ImportRequest(2, 1), null).id();
            client.uploadChunk(importId, 0, first.toString(), new byte[2 * Float.BYTES]);
            client.commitImport(importId, 1);
        }

        assertRowCount(runImport(writeFile("2.csv", "x,y\n3.5,4.5\n")), 2);
    }
}
