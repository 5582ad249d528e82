package org.tallystick.stories;

import java.util.List;
import java.util.stream.Stream;
import org.tallystick.bench.workload.Workload;
import org.tallystick.stories.rig.Hardware;
import org.tallystick.stories.rig.Playback;
import org.tallystick.stories.rig.Rig;
import org.tallystick.stories.rig.Trouble;

/** Traffic, the troubles that befall it, the machines that it runs on, and what it must achieve. */
record Story(String name, Workload workload, List<Trouble> troubles, Hardware hardware, List<Target> targets) {
    /** A calm node holds 20 MiB. This allows as much again as one member may make it hold of uncertified batches. */
    private static final int MAX_HEAP_MIB = 20 + 64;

    Story on(Hardware other) {
        return new Story(name, workload, troubles, other, targets);
    }

    Story with(Trouble more) {
        return new Story(
                name,
                workload,
                Stream.concat(troubles.stream(), Stream.of(more)).toList(),
                hardware,
                targets);
    }

    Story withSeed(long seed) {
        var reseeded = new Workload(
                seed,
                workload.scale(),
                workload.clientScale(),
                workload.seconds(),
                workload.warmup(),
                workload.timeout(),
                workload.retention(),
                workload.rttMs(),
                workload.streams(),
                workload.faults());
        return new Story(name, reseeded, troubles, hardware, targets);
    }

    Playback play() {
        return play(new Rig.Watcher(_ -> {}, ""));
    }

    Playback play(Rig.Watcher watcher) {
        return Rig.play(workload, troubles, hardware, watcher);
    }

    List<Target.Reading> judge(Playback playback) {
        return Stream.concat(
                        Stream.of(Target.noErrors(), Target.everyTroubleTakesEffect(), Target.heapWithin(MAX_HEAP_MIB)),
                        targets.stream())
                .map(target -> target.read(playback))
                .toList();
    }
}
