package org.tallystick.gatewaysim;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodType;
import java.security.SecureRandom;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Loads the gateway, and the client's thread-safe outer package and its positions, with their calls to the JDK's clocks, timers and chance turned to
 * {@link SimulatedCalls}. So the simulator runs the code that ships, which needs no clock to be passed around.
 */
final class SimulatingLoader extends ClassLoader {
    private static final Pattern OWN_CLASSES =
            Pattern.compile("org[.]tallystick[.](gateway.*|client[.](positions[.])?[^.]*)");
    private static final ClassDesc STAND_INS = ClassDesc.of(SimulatedCalls.class.getName());

    private static final Set<ClassDesc> OWNERS = Stream.of(
                    System.class,
                    Thread.class,
                    CompletableFuture.class,
                    SecureRandom.class,
                    UUID.class,
                    LockSupport.class,
                    TimeUnit.class)
            .map(owner -> ClassDesc.of(owner.getName()))
            .collect(Collectors.toSet());

    private static final Set<String> SIGNATURES = Stream.of(SimulatedCalls.class.getDeclaredMethods())
            .map(method -> method.getName()
                    + MethodType.methodType(method.getReturnType(), method.getParameterTypes())
                            .descriptorString())
            .collect(Collectors.toSet());

    SimulatingLoader() {
        super(SimulatingLoader.class.getClassLoader());
    }

    @Override
    protected synchronized Class<?> loadClass(String name, boolean resolves) throws ClassNotFoundException {
        if (!OWN_CLASSES.matcher(name).matches() || findLoadedClass(name) != null) {
            return super.loadClass(name, resolves);
        }
        try (InputStream file = getResourceAsStream(name.replace('.', '/') + ".class")) {
            var format = ClassFile.of(
                    ClassFile.ClassHierarchyResolverOption.of(ClassHierarchyResolver.ofResourceParsing(getParent())));
            byte[] bytes = format.transformClass(
                    format.parse(file.readAllBytes()),
                    ClassTransform.transformingMethodBodies(SimulatingLoader::rewrite));
            return defineClass(name, bytes, 0, bytes.length);
        } catch (IOException e) {
            throw new ClassNotFoundException(name, e);
        }
    }

    private static void rewrite(CodeBuilder code, CodeElement element) {
        if (element instanceof InvokeInstruction call) {
            ClassDesc owner = call.owner().asSymbol();
            MethodTypeDesc type = call.opcode() == Opcode.INVOKESTATIC
                    ? call.typeSymbol()
                    : call.typeSymbol().insertParameterTypes(0, owner);
            if (hasStandIn(owner, call.name().stringValue(), type)) {
                code.invokestatic(STAND_INS, call.name().stringValue(), type);
                return;
            }
        } else if (element instanceof InvokeDynamicInstruction site) {
            code.invokedynamic(site.invokedynamic()
                    .asSymbol()
                    .withArgs(site.bootstrapArgs().stream()
                            .map(SimulatingLoader::rewriteReference)
                            .toArray(ConstantDesc[]::new)));
            return;
        }
        code.with(element);
    }

    private static ConstantDesc rewriteReference(ConstantDesc constant) {
        return constant instanceof DirectMethodHandleDesc method
                        && hasStandIn(method.owner(), method.methodName(), method.invocationType())
                ? MethodHandleDesc.ofMethod(
                        DirectMethodHandleDesc.Kind.STATIC, STAND_INS, method.methodName(), method.invocationType())
                : constant;
    }

    private static boolean hasStandIn(ClassDesc owner, String method, MethodTypeDesc type) {
        return OWNERS.contains(owner) && SIGNATURES.contains(method + type.descriptorString());
    }
}
