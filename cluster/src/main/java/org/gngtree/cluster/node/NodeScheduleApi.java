package org.gngtree.cluster.node;

import java.util.List;
import org.gngtree.api.ScheduleApi;
import org.gngtree.api.ScheduleRequest;
import org.gngtree.api.ScheduleStatus;
import org.gngtree.cluster.catalog.ClientRequest;
import org.gngtree.cluster.catalog.Schedule;
import org.gngtree.cluster.catalog.ScheduleCommands;
import org.gngtree.cluster.membership.CatalogClient;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.schedule.Schedules;
import org.jspecify.annotations.Nullable;

/** A node's implementation of {@link ScheduleApi}. */
final class NodeScheduleApi implements ScheduleApi {
    private final NodeContext node;
    private final CatalogClient catalogClient;
    private final WriteRequests writes;

    NodeScheduleApi(NodeContext node) {
        this.node = node;
        this.catalogClient = node.catalogClient();
        this.writes = new WriteRequests(node);
    }

    @Override
    public ScheduleStatus setSchedule(String dataset, ScheduleRequest request, @Nullable String idempotencyKey) {
        Schedule.Definition definition = Schedules.createDefinition(request);
        String key = writes.resolveKey(idempotencyKey);
        ClientRequest clientRequest = ClientRequest.create(
                WriteRequests.resolveRequestId(key), "schedule", dataset, definition.describeParameters());
        catalogClient.submitCommand(Schedules.SET, new Schedules.SetRequest(clientRequest, key, dataset, definition));
        return Schedules.describeSchedule(
                node.getCatalog(), dataset, node.scheduler().getEpochMillis());
    }

    @Override
    public ScheduleStatus getSchedule(String dataset) {
        return Schedules.describeSchedule(
                catalogClient.readLatest(), dataset, node.scheduler().getEpochMillis());
    }

    @Override
    public List<ScheduleStatus> listSchedules() {
        return Schedules.describeSchedules(
                catalogClient.readLatest(), node.scheduler().getEpochMillis());
    }

    @Override
    public void deleteSchedule(String dataset, @Nullable String idempotencyKey) {
        writes.submitRequest(
                idempotencyKey, key -> new ScheduleCommands.DeleteSchedule(key, dataset), "delete-schedule", dataset);
    }
}
