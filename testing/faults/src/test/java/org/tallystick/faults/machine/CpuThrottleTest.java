package org.tallystick.faults.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
@Timeout(120)
class CpuThrottleTest {
    private static final long MILLISECOND = 1_000_000;

    private final Process spinner = new ProcessBuilder("sh", "-c", "while :; do :; done").start();
    private final MemberProcess process = new MemberProcess(new Signals());
    private final Semaphore stops = new Semaphore(0);
    private final CpuThrottle throttle = new CpuThrottle(process, stops::release);

    CpuThrottleTest() throws IOException {}

    @AfterEach
    void killIt() {
        throttle.close();
        process.close();
    }

    @Test
    void aStarvedProcessGetsNoMoreThanItsShareAndRunsFreeAfterwards() throws Exception {
        awaitUseOf(Duration.ofMillis(300));
        double cores = throttle.limitTo(25);
        long startNanos = System.nanoTime();
        awaitUseOf(Duration.ofMillis(400));
        // A busy machine only makes it take longer, except by the one slice that may overrun at the end.
        assertThat(cores).isBetween(0.001, 0.26);
        assertThat((double) (System.nanoTime() - startNanos)).isGreaterThan(300 * MILLISECOND / cores);
        assertThat(stops.availablePermits()).isPositive();

        throttle.lift(cores);
        stops.drainPermits();
        awaitUseOf(Duration.ofMillis(100));
        assertThat(stops.availablePermits()).isZero();
    }

    @Test
    void neitherTheThrottleNorItsEndWakesAPausedProcess() throws Exception {
        awaitUseOf(Duration.ofMillis(100));
        double cores = throttle.limitTo(25);
        stops.acquire();
        process.beginPause();
        Thread.sleep(200);
        throttle.lift(cores);
        Thread.sleep(50);
        assertThat(MemberProcess.isStopped(spinner.pid())).isTrue();

        process.endPause();
        awaitUseOf(Duration.ofMillis(50));
    }

    @Test
    void aLongRestBuysOnlyAShortBurst() {
        var allowance = new CpuAllowance();
        assertThat(allowance.isOverdrawnAfter(10_000 * MILLISECOND, 0, 0.5)).isFalse();
        assertThat(allowance.isOverdrawnAfter(MILLISECOND, 4 * MILLISECOND, 0.5))
                .isTrue();
        assertThat(allowance.isOverdrawnAfter(3 * MILLISECOND, 0, 0.5)).isFalse();
    }

    private void awaitUseOf(Duration cpu) throws InterruptedException {
        long until = LinuxProcess.cpuNanos(spinner.pid()).orElseThrow() + cpu.toNanos();
        while (LinuxProcess.cpuNanos(spinner.pid()).orElseThrow() < until) {
            Thread.sleep(5);
        }
    }

    private final class Signals implements MemberProcess.Controls {
        @Override
        public void start() {
            throw new UnsupportedOperationException();
        }

        @Override
        public void kill() {
            spinner.destroyForcibly();
        }

        @Override
        public void pause() {
            LinuxProcess.setStopped(spinner.pid(), true);
        }

        @Override
        public void resume() {
            LinuxProcess.setStopped(spinner.pid(), false);
        }

        @Override
        public Optional<Process> process() {
            return Optional.of(spinner);
        }
    }
}
