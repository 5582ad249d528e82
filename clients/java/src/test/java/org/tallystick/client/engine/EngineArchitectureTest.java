package org.tallystick.client.engine;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.fields;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.syntax.elements.GivenClassesConjunction;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.client.engine.verify.LoggedRecord;
import org.tallystick.client.engine.verify.VerifiedRange;
import org.tallystick.client.model.ExtensionProof;
import org.tallystick.client.model.Gap;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.Receipt;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.proof.Verifier;

/** Keeps the engine's parts apart, so that a reader who checks P1 to P4 on the client need only read {@code verify}. */
class EngineArchitectureTest {
    private static final String ENGINE = "org.tallystick.client.engine";
    private static final String VERIFY = ENGINE + ".verify";

    private static final JavaClasses CLIENT = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("org.tallystick.client");

    @Test
    void verifyUsesNoOtherPartOfTheEngine() {
        classes()
                .that()
                .resideInAPackage(VERIFY)
                .should()
                .onlyDependOnClassesThat()
                .resideInAnyPackage(
                        VERIFY, "org.tallystick.client.model", "org.tallystick.ledger..", "java..", "org.jspecify..")
                .check(CLIENT);
    }

    @Test
    void itsStateChangesOnlyThroughItsOwnMethods() {
        fields().that()
                .areDeclaredInClassesThat()
                .resideInAPackage(VERIFY)
                .and()
                .areNotFinal()
                .should()
                .bePrivate()
                .check(CLIENT);
    }

    @ParameterizedTest
    @ValueSource(
            classes = {
                Receipt.class,
                Message.class,
                Gap.class,
                ExtensionProof.class,
                Catalog.class,
                LoggedRecord.class,
                VerifiedRange.class
            })
    void onlyVerifyMakesWhatAnApplicationBelieves(Class<?> believed) {
        outsideVerify()
                .should()
                .accessTargetWhere(describe(
                        "it makes a " + believed.getSimpleName(),
                        access -> access.getTargetOwner().isEquivalentTo(believed)
                                && Set.of("<init>", "apply").contains(access.getName())))
                .check(CLIENT);
    }

    @Test
    void onlyVerifyChecksProofs() {
        outsideVerify()
                .should()
                .dependOnClassesThat()
                .belongToAnyOf(Verifier.class)
                .check(CLIENT);
    }

    @ParameterizedTest
    @CsvSource({"publish, subscribe", "subscribe, publish"})
    void publishingAndSubscribingKnowNothingOfEachOther(String part, String other) {
        noClasses()
                .that()
                .resideInAPackage(ENGINE + "." + part)
                .should()
                .dependOnClassesThat()
                .resideInAPackage(ENGINE + "." + other)
                .check(CLIENT);
    }

    private static GivenClassesConjunction outsideVerify() {
        return noClasses().that().resideInAPackage(ENGINE + "..").and().resideOutsideOfPackage(VERIFY);
    }
}
