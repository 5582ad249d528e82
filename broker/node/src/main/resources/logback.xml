<?xml version="1.0" encoding="UTF-8"?>
<!-- Override with -Dlogback.configurationFile=FILE, or only the level with -Dtallystick.log=DEBUG. -->
<configuration>
  <statusListener class="ch.qos.logback.core.status.NopStatusListener"/>
  <appender name="stderr" class="org.tallystick.node.logs.RateLimitedAppender">
    <target>System.err</target>
    <encoder class="ch.qos.logback.core.encoder.LayoutWrappingEncoder">
      <layout class="org.tallystick.node.logs.LogLines">
        <format>${TALLY_LOG_FORMAT:-text}</format>
      </layout>
    </encoder>
  </appender>
  <logger name="org.tallystick.node" level="${tallystick.log:-INFO}"/>
  <!-- It warns each time that it closes a connection whose other end has stopped reading. -->
  <logger name="io.netty.handler.ssl.SslHandler" level="ERROR"/>
  <root level="WARN">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
