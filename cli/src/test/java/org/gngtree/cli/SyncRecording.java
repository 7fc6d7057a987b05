package org.gngtree.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;

/** Observes the fsyncs of this JVM with the flight recorder. */
final class SyncRecording {
    private SyncRecording() {}

    /** Code that writes files. */
    interface Action {
        void run() throws IOException;
    }

    /** Runs {@code action}, and returns the paths within {@code directory} that it fsyncs, in order. */
    static List<Path> listSyncedPaths(Path directory, Action action) throws IOException {
        Path recordingFile = directory.resolve("recording.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            action.run();
            recording.dump(recordingFile);
        }
        return RecordingFile.readAllEvents(recordingFile).stream()
                .sorted(Comparator.comparing(RecordedEvent::getStartTime))
                .map(event -> Path.of(event.getString("path")).normalize())
                .filter(path -> path.startsWith(directory))
                .toList();
    }
}
