package org.gngtree.cluster.edit;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.catalog.Edit;
import org.gngtree.core.attributes.AttributeColumn;
import org.jspecify.annotations.Nullable;

/**
 * One deletion or correction in an {@link EditFile}.
 *
 * @param originId the owner of the file that first had it. Corrections that overlap were committed in this order
 * @param revision 0 in that first file, which is written before the commit
 * @param ids all rows that it has deleted or corrected
 * @param correction null for a deletion
 * @param scope empty in all but the first section of an origin
 */
public record EditSection(
        long originId, long revision, IdSet ids, @Nullable Correction correction, EditScope scope) {
    /** Creates a section without a scope. */
    public EditSection(long originId, long revision, IdSet ids, @Nullable Correction correction) {
        this(originId, revision, ids, correction, EditScope.NONE);
    }

    /**
     * Returns the corrections among {@code sections}, which are in the order of their commits, for the rows that may still lack them. A row
     * into which a correction is folded has all earlier ones too, even if their files have not been rewritten yet.
     */
    public static List<Correction> listPendingCorrections(List<EditSection> sections) {
        List<Correction> pending = new ArrayList<>();
        IdSet foldedIds = IdSet.fromIds();
        for (EditSection section : sections.reversed()) {
            if (section.correction != null) {
                pending.add(new Correction(
                        section.correction.pendingIds.subtractSet(foldedIds), section.correction.values));
                foldedIds = IdSet.uniteSets(List.of(foldedIds, section.findValuelessIds()));
            }
        }
        return pending.reversed();
    }

    /** Returns the corrected rows whose values a rewrite has removed from this section. */
    public IdSet findValuelessIds() {
        return correction == null ? IdSet.fromIds() : ids.subtractSet(correction.pendingIds);
    }

    EditSection withoutValues() {
        return new EditSection(
                originId, revision, ids, correction == null ? null : correction.restrictTo(List.of()), scope);
    }

    /** Returns a deletion unchanged, and a correction only for its {@link #findValuelessIds}. */
    public EditSection withoutPendingRows() {
        return new EditSection(originId, revision, correction == null ? ids : findValuelessIds(), correction, scope)
                .withoutValues();
    }

    public EditSection withScope(EditScope newScope) {
        return new EditSection(originId, revision, ids, correction, newScope);
    }

    /** Returns the section as part of a rewritten file of {@code edit}, with values only for the rows in {@code chunks}, which are in id order. */
    EditSection rewriteFor(Edit edit, List<Chunk> chunks) {
        return new EditSection(
                originId,
                revision == 0 ? edit.revision() : revision,
                ids,
                correction == null ? null : correction.restrictTo(chunks),
                scope);
    }

    /**
     * New values, which {@code pendingIds} lack in their column files.
     *
     * @param values one row, by column key; empty if {@code pendingIds} is, so that the values do not outlive their rows
     */
    public record Correction(IdSet pendingIds, SortedMap<String, AttributeColumn> values) {
        public Correction restrictTo(List<Chunk> chunks) {
            IdSet remaining = pendingIds.selectChunks(chunks);
            return new Correction(remaining, remaining.isEmpty() ? new TreeMap<>() : values);
        }
    }
}
