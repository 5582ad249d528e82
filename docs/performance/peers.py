"""Draws peers.svg from the figures in performance.md. It needs matplotlib."""

from pathlib import Path

import matplotlib.pyplot as plt

OURS, KAFKA, FABRIC = "#1565c0", "#616161", "#c75b00"
CURVES = [
    ("Tallystick", OURS, [75, 100, 125, 150], [37, 49, 66, 102]),
    ("Fabric-X", FABRIC, [2.5, 25, 32], [38, 137, 356]),
    ("Fabric-X, packed", "#e0a030", [25, 50, 65], [89, 173, 418]),
]
BARS = [
    ("p99 in ms", [40, 27], [831, 233]),
    ("A node's CPU for a message, in µs", [49, 16], [54, 33]),
]
SHAPES = ["50,000 a second\n6,000 partitions", "100,000 a second\n64 partitions"]

plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "peers"})
plt.rcParams.update({"axes.spines.top": False, "axes.spines.right": False})
figure, axes = plt.subplots(1, 3, figsize=(11, 3.6), layout="constrained")
figure.suptitle("Seven nodes on one machine, with the data in memory. Lower is better.")
for panel, (title, ours, kafka) in zip(axes, BARS):
    panel.bar_label(panel.bar([-0.2, 0.8], ours, 0.38, color=OURS))
    panel.bar_label(panel.bar([0.2, 1.2], kafka, 0.38, color=KAFKA))
    panel.set_xticks([0, 1], SHAPES)
    panel.set(title=title, ylim=(0, 1.15 * max(kafka)))
axes[0].legend(["Tallystick", "Kafka"], frameon=False)
for name, colour, rates, delays in CURVES:
    axes[2].plot(rates, delays, "o-", color=colour, label=name)
axes[2].set(title="p99 in ms, on 20 cores", xlim=(0, 160), ylim=(0, 450))
axes[2].set_xlabel("Thousands of messages a second")
axes[2].legend(frameon=False)
figure.savefig(Path(__file__).with_suffix(".svg"), metadata={"Date": None})
