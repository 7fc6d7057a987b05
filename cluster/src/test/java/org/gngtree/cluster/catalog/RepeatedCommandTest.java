package org.gngtree.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.Stream;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.NodeRole;
import org.gngtree.cluster.config.NodeDescriptor;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RepeatedCommandTest {
    private final CatalogFixture fixture = new CatalogFixture();

    @BeforeEach
    void createDataset() {
        fixture.importFiles(false, "file");
    }

    @Test
    void delayedFileRemovalSparesARecreatedDataset() {
        fixture.applyCommand(new DatasetCommands.RemoveFile(fixture.createKey(), "d", 1));
        fixture.applyCommand(new DatasetCommands.DeleteDataset(fixture.createKey(), "d"));
        fixture.importFiles(false, "file");

        fixture.applyCommand(new DatasetCommands.RemoveFile(fixture.createKey(), "d", 1));

        assertThat(fixture.getCatalog().describeDataset("d").rowCount()).isEqualTo(10);
        fixture.checkSnapshot();
    }

    @Test
    void refusesAKeyWithAnotherRetention() {
        checkConflict(new DatasetCommands.SetRetention("key", "d", 3), new DatasetCommands.SetRetention("key", "d", 5));
    }

    @Test
    void refusesAKeyWithAnotherSchedule() {
        checkConflict(createSchedule("0 0 * * *", 1), createSchedule("0 1 * * *", 1), createSchedule("0 0 * * *", 2));
    }

    @Test
    void refusesAKeyWithAnotherDrainingChange() {
        fixture.applyCommand(new MemberCommands.RegisterNodes(Stream.of("a", "b")
                .map(name ->
                        new Registration(new NodeDescriptor(name, NodeRole.WORKER, "z", "h:1", "http://h"), 1, null))
                .toList()));

        checkConflict(
                new MemberCommands.SetDraining("key", "a", true, 1),
                new MemberCommands.SetDraining("key", "a", false, 1),
                new MemberCommands.SetDraining("key", "b", true, 1));
    }

    private void checkConflict(Command original, Command... changedCommands) {
        fixture.applyCommand(original);
        fixture.applyCommand(original);
        for (Command changed : changedCommands) {
            assertThatThrownBy(() -> fixture.applyCommand(changed)).hasMessageContaining("already used");
        }
    }

    private static Command createSchedule(String cron, long seed) {
        return new ScheduleCommands.SetSchedule(
                "key",
                "d",
                new Schedule.Definition(cron, "UTC", new BuildRequest(seed, null, null), 60),
                new Schedule.Timeline(0, List.of()));
    }
}
