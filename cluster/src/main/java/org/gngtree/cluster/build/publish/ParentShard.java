package org.gngtree.cluster.build.publish;

import org.gngtree.cluster.catalog.Blob;
import org.gngtree.core.shard.KeptCodebooks;
import org.gngtree.core.shard.ShardContent;
import org.gngtree.core.shard.ShardSummary;
import org.jspecify.annotations.Nullable;

/**
 * What a new shard takes from the shard of the previous version that had most of its rows.
 *
 * @param codebooks an input of the task, equal in all its attempts
 * @param index the parent's index file, which only saves network bytes; null if the catalog no longer lists it
 * @param expectedSummary the {@link ShardSummary} of a shard that is rebuilt, which names its codebooks
 * @param recoveredCodebooks encoded {@link KeptCodebooks} from other versions, which the entry of a rebuilt shard has lost; null below feature level 2
 */
public record ParentShard(
        CodebookStore.Entry codebooks,
        @Nullable Blob index,
        byte @Nullable [] expectedSummary,
        byte @Nullable [] recoveredCodebooks) {
    ShardContent keepCodebooks(KeptCodebooks kept, ShardContent trained) {
        if (expectedSummary == null) {
            return kept.replaceFitting(trained);
        }
        ShardSummary summary = ShardSummary.fromBytes(expectedSummary);
        ShardContent content = kept.replaceAsIn(trained, summary);
        return recoveredCodebooks == null
                ? content
                : KeptCodebooks.fromBytes(recoveredCodebooks).replaceAsIn(content, summary);
    }
}
