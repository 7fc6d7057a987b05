package org.gngtree.system;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.syntax.elements.GivenClassesConjunction;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Dependencies point one way, and the logic that must be deterministic has no access to its environment. */
class ArchitectureTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("org.gngtree");

    private static final String CLOCK_MEMBERS = "java\\.lang\\.System\\.(nanoTime|currentTimeMillis)"
            + "|java\\.time\\..*\\.now|java\\.time\\.(Clock|InstantSource)\\..*";
    private static final String UNSEEDED_RANDOM_MEMBERS = "java\\.lang\\.Math\\.random|java\\.util\\.UUID\\.randomUUID"
            + "|.*\\.(ThreadLocalRandom|SecureRandom)\\..*";
    private static final String THREAD_MEMBERS = "java\\.lang\\.Thread(\\$.*)?\\..*|java\\.util\\.Timer\\..*"
            + "|java\\.util\\.concurrent\\.\\w*(Executor|ForkJoin)\\w*\\..*|.*\\.(parallel|parallelStream|parallelSort)"
            + "|java\\.util\\.concurrent\\.CompletableFuture\\.(\\w+Async|orTimeout|completeOnTimeout|delayedExecutor)"
            + "|java\\.util\\.concurrent\\.locks\\.LockSupport\\..*|java\\.lang\\.Object\\.wait";
    private static final String NETWORK_TYPES =
            "(java\\.net(?!\\.URI)|javax\\.net|io\\.netty|org\\.apache\\.ratis)\\..*|java\\.nio\\.channels\\..*(Socket|Selector).*";
    private static final String FILE_TYPES = "java\\.nio\\.(file|channels)\\..*(?<!Exception)"
            + "|java\\.io\\.(File|RandomAccessFile|File(In|Out)putStream|FileReader|FileWriter)";

    @ParameterizedTest
    @CsvSource({
        "api, api",
        "core, core",
        "formats, formats|api|core",
        "cluster, cluster|api|core|formats",
        "client, client|api|core",
        "server, server|cluster|formats|api|core",
        // The command reaches a cluster only through the client. Local queries share the cluster's request parser.
        "cli, cli|client|server|formats|api|core|cluster.query(?=.(Query|Filter)Parser$)|cluster.column(?=.DatasetColumns$)"
    })
    void moduleUsesOnlyLowerModules(String module, String allowedModules) {
        noClasses()
                .that()
                .resideInAPackage("org.gngtree." + module + "..")
                .should()
                .dependOnClassesThat()
                .haveNameMatching("org\\.gngtree\\.(?!(" + allowedModules + ")\\.).*")
                .check(CLASSES);
    }

    @Test
    void packagesHaveNoCycles() {
        slices().matching("org.gngtree.(**)").should().beFreeOfCycles().check(CLASSES);
    }

    @Test
    void coreUsesNoNetworkOrUnseededRandomness() {
        GivenClassesConjunction core = noClasses().that().resideInAPackage("org.gngtree.core..");
        forbidTypes(core, NETWORK_TYPES);
        forbidMembers(core, UNSEEDED_RANDOM_MEMBERS);
        // The local build reports its construction time.
        forbidMembers(core.and().resideOutsideOfPackage("org.gngtree.core.local"), CLOCK_MEMBERS);
    }

    @Test
    void clusterLogicReachesItsEnvironmentOnlyThroughRuntimeInterfaces() {
        GivenClassesConjunction logic = noClasses()
                .that()
                .resideInAPackage("org.gngtree.cluster..")
                .and()
                .resideOutsideOfPackages("org.gngtree.cluster.system..", "org.gngtree.cluster.raft..");
        forbidTypes(logic, NETWORK_TYPES + "|" + FILE_TYPES + "|org\\.gngtree\\.cluster\\.(system|raft)\\..*");
        forbidTypes(logic, "org\\.gngtree\\.core\\.(local\\..*|io\\.FileByteSource|shard\\.LocalIndex)");
        forbidMembers(logic, CLOCK_MEMBERS + "|" + THREAD_MEMBERS + "|" + UNSEEDED_RANDOM_MEMBERS);
        logic.should()
                .callMethodWhere(describe(
                        "a timed wait",
                        call -> call.getTarget().getRawParameterTypes().stream()
                                .anyMatch(type -> type.isEquivalentTo(TimeUnit.class))))
                .check(CLASSES);
    }

    @Test
    void checkerSharesNoCodeWithSearchOrCluster() {
        forbidTypes(
                noClasses().that().resideInAPackage("org.gngtree.system.."),
                "org\\.gngtree\\.(core\\.(search|filter|geometry|kernel)|cluster|client|server)\\..*");
    }

    private static void forbidTypes(GivenClassesConjunction classes, String namePattern) {
        classes.should().dependOnClassesThat().haveNameMatching(namePattern).check(CLASSES);
    }

    private static void forbidMembers(GivenClassesConjunction classes, String namePattern) {
        classes.should()
                .accessTargetWhere(describe(
                        "the name matches " + namePattern,
                        access -> (access.getTargetOwner().getName() + "." + access.getName()).matches(namePattern)))
                .check(CLASSES);
    }
}
