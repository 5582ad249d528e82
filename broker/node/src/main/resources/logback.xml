<?xml version="1.0" encoding="UTF-8"?>
<!-- Override with -Dlogback.configurationFile=FILE, or only the level with -Dtallystick.log=DEBUG. -->
<configuration>
  <statusListener class="ch.qos.logback.core.status.NopStatusListener"/>
  <appender name="stderr" class="org.tallystick.node.logs.LogLimiter">
    <target>System.err</target>
    <encoder class="ch.qos.logback.core.encoder.LayoutWrappingEncoder">
      <layout class="org.tallystick.node.logs.LogLines">
        <format>${TALLY_LOG_FORMAT:-text}</format>
      </layout>
    </encoder>
  </appender>
  <logger name="org.tallystick.node" level="${tallystick.log:-INFO}"/>
  <logger name="org.tallystick.gateway.claim" level="${tallystick.log:-INFO}"/>
  <root level="WARN">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
