package org.gngtree.cluster.catalog;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import org.gngtree.api.ApiException;

/**
 * A deterministic change of the catalog. Commands are stored in the replicated log under their simple class names, so
 * a released command keeps its name, its fields and its meaning.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "command")
@JsonSubTypes({
    @JsonSubTypes.Type(MemberCommands.RegisterNodes.class),
    @JsonSubTypes.Type(MemberCommands.ConfirmJoins.class),
    @JsonSubTypes.Type(MemberCommands.ExpireLeases.class),
    @JsonSubTypes.Type(BackupHolds.HoldFiles.class),
    @JsonSubTypes.Type(MemberCommands.InitializeReplicaCount.class),
    @JsonSubTypes.Type(MemberCommands.SetDraining.class),
    @JsonSubTypes.Type(MemberCommands.AddNode.class),
    @JsonSubTypes.Type(MemberCommands.RemoveDirectory.class),
    @JsonSubTypes.Type(MemberCommands.RemoveNode.class),
    @JsonSubTypes.Type(MemberCommands.ChangeReplicas.class),
    @JsonSubTypes.Type(OrphanReport.RecordOrphanReports.class),
    @JsonSubTypes.Type(ImportCommands.BeginImport.class),
    @JsonSubTypes.Type(ImportCommands.DeclareImportSchema.class),
    @JsonSubTypes.Type(ImportCommands.AddChunks.class),
    @JsonSubTypes.Type(ImportCommands.DropChunks.class),
    @JsonSubTypes.Type(ImportCommands.RecordChecksums.class),
    @JsonSubTypes.Type(ImportCommands.CommitImport.class),
    @JsonSubTypes.Type(ImportCommands.AcknowledgeImport.class),
    @JsonSubTypes.Type(ImportCommands.AbortImport.class),
    @JsonSubTypes.Type(DatasetCommands.DeleteDataset.class),
    @JsonSubTypes.Type(DatasetCommands.SetRetention.class),
    @JsonSubTypes.Type(DatasetCommands.RollBack.class),
    @JsonSubTypes.Type(DatasetCommands.RemoveFile.class),
    @JsonSubTypes.Type(EditCommands.CommitEdit.class),
    @JsonSubTypes.Type(EditCommands.CommitReplacement.class),
    @JsonSubTypes.Type(EditCommands.AcknowledgeEdits.class),
    @JsonSubTypes.Type(EditCommands.ResolveLostEdits.class),
    @JsonSubTypes.Type(ErasureCommands.ReplaceChunks.class),
    @JsonSubTypes.Type(ErasureCommands.ReleaseEdits.class),
    @JsonSubTypes.Type(ErasureCommands.ConfirmErasure.class),
    @JsonSubTypes.Type(MergeCommands.RegroupFiles.class),
    @JsonSubTypes.Type(MergeCommands.RemoveMergedFiles.class),
    @JsonSubTypes.Type(MergeCommands.DropSupersededFiles.class),
    @JsonSubTypes.Type(EditMerges.ReplaceEdits.class),
    @JsonSubTypes.Type(DatasetCommands.SetPin.class),
    @JsonSubTypes.Type(ExportCommands.BeginExport.class),
    @JsonSubTypes.Type(ExportCommands.AddManifestEntries.class),
    @JsonSubTypes.Type(ScheduleCommands.SetSchedule.class),
    @JsonSubTypes.Type(ScheduleCommands.DeleteSchedule.class),
    @JsonSubTypes.Type(ScheduleCommands.AdvanceSchedule.class),
    @JsonSubTypes.Type(BuildCommands.SubmitBuild.class),
    @JsonSubTypes.Type(BuildCommands.StartBuild.class),
    @JsonSubTypes.Type(BuildCommands.RequeueBuild.class),
    @JsonSubTypes.Type(BuildCommands.ReportProgress.class),
    @JsonSubTypes.Type(BuildCommands.SaveCheckpoint.class),
    @JsonSubTypes.Type(BuildSources.ChooseSources.class),
    @JsonSubTypes.Type(BuildSources.ReplaceRowFiles.class),
    @JsonSubTypes.Type(ShardLayout.SaveShardLayout.class),
    @JsonSubTypes.Type(BuildCommands.PublishVersion.class),
    @JsonSubTypes.Type(BuildCommands.FinishBuild.class),
    @JsonSubTypes.Type(RequestCommands.ApplyRequest.class),
    @JsonSubTypes.Type(RequestCommands.RefuseRequest.class),
    @JsonSubTypes.Type(RequestCommands.ApplyOnce.class),
    @JsonSubTypes.Type(Inheritance.ReplaceCodebooks.class),
    @JsonSubTypes.Type(ReplaceShard.class),
    @JsonSubTypes.Type(ReplaceShards.class),
    @JsonSubTypes.Type(PartialChunks.SetPartialChunk.class),
    @JsonSubTypes.Type(TokenCommands.CreateToken.class),
    @JsonSubTypes.Type(TokenCommands.RevokeToken.class),
    @JsonSubTypes.Type(TokenCommands.AcknowledgeTokens.class),
    @JsonSubTypes.Type(FinalizeUpgrade.class),
    @JsonSubTypes.Type(AgeHistory.class),
    @JsonSubTypes.Type(BeginEpoch.class),
    @JsonSubTypes.Type(RecordCommit.class),
    @JsonSubTypes.Type(RequireRecovery.class)
})
public interface Command {
    /**
     * Applies the change. Applying a command that a client may retry twice has the effect of applying it once.
     *
     * @return the id or version number that the command created, or 0
     * @throws ApiException to reject the command
     */
    long applyTo(CatalogEditor editor);

    /** Makes the only changes that remain after {@link #applyTo} has thrown {@code error}. */
    default void recordRejection(CatalogEditor editor, ApiException error) {}
}
