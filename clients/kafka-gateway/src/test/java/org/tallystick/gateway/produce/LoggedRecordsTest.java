package org.tallystick.gateway.produce;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tallystick.client.model.Content;

class LoggedRecordsTest {
    private static final SharedIds.Id ID = new SharedIds.Id(1, 1);
    private static final Content RECORD = new Content(null, new byte[1], List.of(), 1L);
    private static final long TERM = 7;

    /** The last record is the one that is sent again. A number counts the sessions of the gateway that has drawn the ID. */
    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "the first run,                                       0 0,           0, true",
        "a run that the ID was passed on to,                  0 1 1,         1, true",
        "its first record,                                    0 1,           1, true",
        "the ID was passed on again,                          0 1 2,         1, false",
        "the first run sent nothing,                          1,             0, false",
        "a later run sent nothing,                            0 2,           1, false",
        "a successor may have gone on under a later run,      0 successor,   0, false",
        "a successor has logged the first record,             successor,     0, false",
        "an earlier release passed IDs on within one session, older older,   0, false",
    })
    void sessionsShowWhetherARecordIsCertainlyOfARun(String story, String sessions, long runStart, boolean isCertain) {
        var logged = new LoggedRecords();
        long sequence = 0;
        for (String session : sessions.split(" ", -1)) {
            logged.add(ID, sessionOf(session), sequence++, RECORD);
        }

        assertThat(logged.showsNoHandoverSince(runStart, PlacedRecords.of(ID, sequence - 1, List.of(RECORD))))
                .as(story)
                .isEqualTo(isCertain);
    }

    private static long sessionOf(String word) {
        return switch (word) {
            case "successor" -> RunSessions.firstOf(TERM + 1, false);
            case "older" -> RunSessions.firstOf(TERM, false);
            default -> RunSessions.firstOf(TERM, true) + Long.parseLong(word);
        };
    }
}
