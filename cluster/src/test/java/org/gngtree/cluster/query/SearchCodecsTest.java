package org.gngtree.cluster.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.gngtree.cluster.catalog.BuildKey;
import org.gngtree.cluster.catalog.SnapshotKey;
import org.gngtree.cluster.rpc.Codec;
import org.junit.jupiter.api.Test;

class SearchCodecsTest {
    private static final SearchRequest REQUEST =
            new SearchRequest(new SnapshotKey(new BuildKey(1, 2), 4, 3), 5, 6, List.of());

    @Test
    void requestCarriesItsSnapshot() {
        assertThat(SearchCodecs.REQUEST
                        .decoder()
                        .apply(SearchCodecs.REQUEST.encoder().apply(REQUEST)))
                .isEqualTo(REQUEST);
    }

    @Test
    void refusesAnotherFormatVersion() {
        assertVersionIsChecked(SearchCodecs.REQUEST, REQUEST);
        assertVersionIsChecked(SearchCodecs.REPLY, new SearchReply(List.of(), 1));
    }

    private static <T> void assertVersionIsChecked(Codec<T> codec, T message) {
        byte[] bytes = codec.encoder().apply(message);
        bytes[0]++;
        assertThatThrownBy(() -> codec.decoder().apply(bytes)).hasMessageContaining("format version 2");
    }
}
