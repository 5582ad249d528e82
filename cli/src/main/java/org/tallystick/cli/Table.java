package org.tallystick.cli;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Rows of text, printed in aligned columns. */
final class Table {
    private final List<List<String>> rows = new ArrayList<>();

    Table(String... headings) {
        rows.add(List.of(headings));
    }

    /** A row may have fewer cells than there are headings. */
    void add(Object... cells) {
        rows.add(Arrays.stream(cells)
                .map(String::valueOf)
                .map(SafeText::printable)
                .toList());
    }

    void print() {
        int[] widths = new int[rows.getFirst().size()];
        for (List<String> row : rows) {
            for (int i = 0; i < row.size(); i++) {
                widths[i] = Math.max(widths[i], row.get(i).length());
            }
        }
        for (List<String> row : rows) {
            var line = new StringBuilder();
            for (int i = 0; i < row.size(); i++) {
                line.append(row.get(i)).append(" ".repeat(widths[i] - row.get(i).length() + 2));
            }
            System.out.println(line.toString().stripTrailing());
        }
    }
}
