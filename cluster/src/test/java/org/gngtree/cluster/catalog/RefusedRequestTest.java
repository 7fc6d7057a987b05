package org.gngtree.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.IntStream;
import org.gngtree.api.ApiException;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.ErrorCode;
import org.junit.jupiter.api.Test;

class RefusedRequestTest {
    private static final ClientRequest REQUEST = ClientRequest.create("call", "delete", "d");
    private static final Command DELETION = new DatasetCommands.DeleteDataset("key", "d");

    private final CatalogFixture fixture = new CatalogFixture();

    @Test
    void refusalSurvivesASnapshotAndExpiresLikeAKey() {
        assertThatThrownBy(() -> fixture.applyCommand(REQUEST.wrapCommand(DELETION)))
                .hasMessage("dataset 'd' does not exist");
        fixture.importFiles(false, "file");
        fixture.checkSnapshot();

        IntStream.range(0, AgeHistory.MAX_KEY_AGE).forEach(_ -> fixture.applyCommand(new AgeHistory()));
        assertThat(REQUEST.findRefusal(fixture.getCatalog())).isPresent();
        fixture.applyCommand(new AgeHistory());
        assertThat(REQUEST.findRefusal(fixture.getCatalog())).isEmpty();
    }

    @Test
    void recordedMessageIsBounded() {
        assertThat(Refusal.fromError(new ApiException(ErrorCode.INVALID_REQUEST, "no column " + "x".repeat(1 << 20)))
                        .message())
                .startsWith("no column x")
                .hasSizeLessThan(5000);
    }

    @Test
    void commandOfAnEarlierReleaseRecordsNoRefusal() {
        assertThatThrownBy(() -> fixture.applyCommand(DELETION)).hasMessageContaining("does not exist");

        assertThat(fixture.getCatalog().idempotentResults()).isEmpty();
    }

    @Test
    void keyOfAnEarlierReleaseMatchesItsRepetition() {
        fixture.importFiles(false, "file");
        Command submission = BuildCommands.SubmitBuild.fromRequest("key", "d", new BuildRequest(null, null, null), 0);
        long buildId = fixture.applyCommand(submission);

        assertThat(fixture.applyCommand(ClientRequest.create("call", "build").wrapCommand(submission)))
                .isEqualTo(buildId);
    }

    @Test
    void refusalOfTheLeaderYieldsToAnAttemptThatHasSucceeded() {
        fixture.importFiles(false, "file");
        fixture.applyCommand(REQUEST.wrapCommand(DELETION));

        fixture.applyCommand(REQUEST.refuseCommand(DELETION, new Refusal(ErrorCode.CONFLICT, "refused")));

        assertThat(REQUEST.findRefusal(fixture.getCatalog())).isEmpty();
    }

    @Test
    void commitOfAChunkWithoutReplicasIsRetryable() {
        long importId = fixture.beginImport();
        fixture.addBlob(importId, 0, BlobNames.getChunkName(importId, 0, 0), null);

        assertThatThrownBy(
                        () -> fixture.applyCommand(REQUEST.wrapCommand(new ImportCommands.CommitImport(importId, 1))))
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
        assertThat(REQUEST.findRefusal(fixture.getCatalog())).isEmpty();
    }
}
