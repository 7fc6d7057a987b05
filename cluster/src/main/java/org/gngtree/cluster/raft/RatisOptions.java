package org.gngtree.cluster.raft;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.gngtree.cluster.system.NodeKeyManager;
import org.gngtree.cluster.system.NodeTrustManager;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of one coordinator's {@link RatisLog}.
 *
 * @param name this coordinator's name; of two processes with one name, only that with the higher {@link NameClaim} takes part
 * @param clusterId the id in cluster.json, which holds until the directory has a log of another one
 * @param directory the storage directory, used by this member alone
 * @param bindHost the only host that the Raft port is bound to
 * @param members all coordinators, this one included
 * @param tls the credentials for mutual TLS, or null for plain TCP
 * @param onFatalError called at most once, when the member has failed and its process must be restarted
 */
public record RatisOptions(
        String name,
        UUID clusterId,
        Path directory,
        String bindHost,
        List<Member> members,
        @Nullable Tls tls,
        Runnable onFatalError) {
    public RatisOptions {
        members = List.copyOf(members);
        List<String> names = members.stream().map(Member::name).toList();
        if (!names.contains(name) || Set.copyOf(names).size() != names.size()) {
            throw new IllegalArgumentException(
                    "members must have distinct names that include " + name + ", but has " + names);
        }
    }

    Member getLocalMember() {
        return members.get(getMemberNames().indexOf(name));
    }

    List<String> getMemberNames() {
        return members.stream().map(Member::name).toList();
    }

    /**
     * A coordinator. Both addresses have the form host:port.
     *
     * @param generation exceeds that of every process that this one has replaced
     */
    public record Member(String name, long generation, String raftAddress, String transportAddress) {}

    /** Both managers follow a reload of the credentials. */
    public record Tls(NodeTrustManager trustManager, NodeKeyManager keyManager) {}
}
