package muster.lab;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;

/** The rules that let the simulator run the real protocol, and keep the checker small. */
class ArchitectureTest {
  private static final List<String> MODULES_UPWARD =
      List.of(
          "proof",
          "merge",
          "transport",
          "protocol",
          "io",
          "api",
          "client",
          "depot",
          "hub",
          "cli",
          "testkit",
          "lab");
  private static final String[] PURE = {
    "muster.proof..", "muster.transport..", "muster.protocol.."
  };
  private static final JavaClasses SOURCE =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("muster");

  @Test
  void modulesDependOnlyDownward() {
    for (int lower = 0; lower < MODULES_UPWARD.size(); lower++) {
      for (String higher : MODULES_UPWARD.subList(lower + 1, MODULES_UPWARD.size())) {
        forbidDependency(MODULES_UPWARD.get(lower), higher);
      }
    }
  }

  @Test
  void aHubUsesNoCodeOfUnits() {
    forbidDependency("hub", "client");
    forbidDependency("hub", "depot");
  }

  @Test
  void noClassNameIsUsedTwice() throws IOException {
    try (Stream<Path> modules = Files.list(Path.of(System.getProperty("muster.root")))) {
      List<String> names = new ArrayList<>();
      for (Path source : modules.map(m -> m.resolve("src")).filter(Files::isDirectory).toList()) {
        try (Stream<Path> files = Files.walk(source)) {
          files
              .map(file -> file.getFileName().toString())
              .filter(name -> name.endsWith(".java") && !name.equals("package-info.java"))
              .forEach(names::add);
        }
      }
      assertThat(names).contains("HubNode.java", "BenchMain.java").doesNotHaveDuplicates();
    }
  }

  @Test
  void everyRepeatedJobOutlivesItsExceptions() {
    noClasses()
        .that()
        .resideOutsideOfPackages("muster.io.os", "muster.lab..")
        .should()
        .accessTargetWhere(
            DescribedPredicate.<JavaAccess<?>>describe(
                "it repeats a job", access -> access.getName().matches("schedule(At|With)Fixed.*")))
        .check(SOURCE);
  }

  @Test
  void everyPackageIsNullMarked() {
    assertThat(SOURCE).allMatch(type -> type.getPackage().isAnnotatedWith(NullMarked.class));
  }

  @Test
  void onlyAFullAuditCallsTheRulesOfEarlierReleases() {
    noClasses()
        .that()
        .resideOutsideOfPackage("muster.proof.legacy")
        .and()
        .doNotHaveFullyQualifiedName("muster.proof.audit.Recount")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("muster.proof.legacy")
        .check(SOURCE);
  }

  @Test
  void theCheckerNeedsNoLibraryButThoseForCryptography() {
    classes()
        .that(inModule("proof"))
        .should()
        .onlyDependOnClassesThat()
        .resideInAnyPackage(
            "muster.proof..",
            "java..",
            "javax.crypto..",
            "org.jspecify..",
            "org.bouncycastle..",
            "com.amazon.corretto..")
        .check(SOURCE);
  }

  @Test
  void packagesFormNoCycle() {
    slices().matching("muster.(**)").should().beFreeOfCycles().check(SOURCE);
  }

  @Test
  void theProtocolAndTheProofsOpenNoFileOrSocket() {
    forbidInPureCode(
        "java\\.net\\..*",
        "javax\\.net\\..*",
        "java\\.nio\\.(file|channels)\\..*",
        "java\\.io\\.(File|RandomAccessFile|Console|PrintStream).*",
        "java\\.lang\\.(Process|Runtime\\.).*",
        "java\\.lang\\.System\\.(in|out|err|getLogger|getenv|getProperty|exit)\\b.*");
  }

  @Test
  void theProtocolAndTheProofsStartNoThread() {
    forbidInPureCode(
        "java\\.lang\\.Thread[.$].*",
        "java\\.util\\.Timer.*",
        "java\\.util\\.concurrent\\.\\w*(Executor|Future|ForkJoin).*",
        "java\\.util\\..*\\.parallel.*");
  }

  @Test
  void theProtocolAndTheProofsReadNoClock() {
    forbidInPureCode(
        "java\\.lang\\.System\\.(nanoTime|currentTimeMillis).*",
        "java\\.time\\.(Clock|InstantSource|\\w+\\.now).*",
        "java\\.util\\.(Date|Calendar).*");
  }

  @Test
  void theProtocolAndTheProofsUseOnlyTheRandomnessThatTheyAreGiven() {
    forbidInPureCode(
        "java\\.security\\.SecureRandom.*",
        "java\\.util\\.concurrent\\.ThreadLocalRandom.*",
        "java\\.util\\.(Splittable)?Random\\.<init>\\(\\)",
        "java\\.util\\.random\\.RandomGenerator\\.(of|getDefault).*",
        "java\\.util\\.Collections\\.shuffle\\(java\\.util\\.List\\)",
        "java\\.util\\.UUID\\.randomUUID.*",
        "java\\.lang\\.(Strict)?Math\\.random.*");
  }

  @Test
  void theProtocolNeedsNoLibraryAndTheClientNoServerLibrary() {
    classes()
        .that()
        .resideInAPackage("muster.protocol..")
        .should()
        .onlyDependOnClassesThat()
        .resideInAnyPackage("muster..", "java..", "org.jspecify..")
        .check(SOURCE);
    noClasses()
        .that()
        .resideInAnyPackage("muster.proof..", "muster.io..", "muster.client..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("io.netty..", "org.rocksdb..", "picocli..")
        .check(SOURCE);
  }

  private static void forbidDependency(String from, String to) {
    noClasses().that(inModule(from)).should().dependOnClassesThat(inModule(to)).check(SOURCE);
  }

  /** The merge, the reader and much of the depot keep the names that users' programs import. */
  private static DescribedPredicate<JavaClass> inModule(String name) {
    DescribedPredicate<JavaClass> named = resideInAPackage("muster." + name + "..");
    DescribedPredicate<JavaClass> reader = resideInAPackage("muster.client.read");
    DescribedPredicate<JavaClass> merge =
        resideInAPackage("muster.proof.[merge|field|scratch|legacy|audit]");
    DescribedPredicate<JavaClass> depot =
        resideInAPackage("muster.client.[sheet|table|count|decision|carry]");
    return switch (name) {
      case "merge" -> merge;
      case "api" -> named.or(reader);
      case "depot" -> named.or(depot);
      default -> named.and(DescribedPredicate.not(reader.or(merge).or(depot)));
    };
  }

  private static void forbidInPureCode(String... targets) {
    Pattern forbidden = Pattern.compile(String.join("|", targets));
    noClasses()
        .that()
        .resideInAnyPackage(PURE)
        .should()
        .accessTargetWhere(
            DescribedPredicate.<JavaAccess<?>>describe(
                "the target matches " + forbidden,
                access -> forbidden.matcher(access.getTarget().getFullName()).matches()))
        .check(SOURCE);
  }
}
