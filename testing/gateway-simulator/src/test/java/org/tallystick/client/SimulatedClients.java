package org.tallystick.client;

import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.tallystick.client.engine.route.Network;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Identity;
import org.tallystick.config.ClientProfile;
import org.tallystick.gatewaysim.SimulatedThread;

/** Makes clients that run on a simulated thread and network. */
public final class SimulatedClients implements AutoCloseable {
    /** A client must have one. Its threads get no work. */
    private final ClientRuntime runtime = new ClientRuntime(1);

    /** @param networkOf is given the executor on which it must call its receivers */
    public TallyClient connect(
            ClientProfile profile,
            ClientOptions options,
            SimulatedThread thread,
            Function<Executor, Network> networkOf) {
        var engineThread = new EngineThread() {
            @Override
            public void execute(Runnable task) {
                thread.execute(task);
            }

            @Override
            public boolean isCurrentThread() {
                return thread.isRunning();
            }

            @Override
            public void set(EngineDriver driver, long atMicros) {
                var _ = thread.schedule(
                        () -> driver.onTimer(atMicros), atMicros - SharedTimers.nowMicros(), TimeUnit.MICROSECONDS);
            }
        };
        Identity identity = ClientRuntime.identityOf(profile);
        return new TallyClient(
                runtime,
                false,
                identity,
                new EngineDriver(
                        engineThread,
                        false,
                        (driver, _) -> networkOf.apply(driver::submit),
                        identity,
                        ClientRuntime.homedBy(profile, options)));
    }

    @Override
    public void close() {
        runtime.close();
    }
}
