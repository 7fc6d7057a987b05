package org.gngtree.cli.ingest;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.gngtree.api.ApiException;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ImportedFile;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class CommitCheckTest {
    @Test
    void importIsNeverCommittedAfterAnUncheckedFile() {
        assertThatThrownBy(CommitCheckTest::commitBesideContinuousImports)
                .isInstanceOf(ApiException.class)
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
    }

    @Test
    @ExpectedToFail(
            value = "K202: continuous commits of other imports starve a checked commit",
            withExceptions = ApiException.class)
    void importIsNotStarved() {
        commitBesideContinuousImports();
    }

    /** Another client adds a file directly before each attempt. */
    private static void commitBesideContinuousImports() {
        List<ImportedFile> files = new ArrayList<>();
        ClusterApi client = (ClusterApi) Proxy.newProxyInstance(
                ClusterApi.class.getClassLoader(), new Class<?>[] {ClusterApi.class}, (_, method, arguments) -> {
                    if (method.getName().equals("listFiles")) {
                        return files;
                    }
                    files.add(new ImportedFile(files.size() + 1L, "other.csv", files.size(), 1, false, false, null));
                    if (arguments.length < 3 || arguments[2] == null) {
                        throw new IllegalStateException("the commit has no last_file_id");
                    }
                    throw new ApiException(ErrorCode.CONFLICT, "last_file_id is " + arguments[2]);
                });

        new CommitCheck(client, "dataset", 0, _ -> {}).commitImport(1, 1);
    }
}
