<?xml version="1.0" encoding="UTF-8"?>
<!-- Override with -Dlogback.configurationFile=FILE, or only the level with -Dtallystick.log=DEBUG. -->
<configuration>
  <statusListener class="ch.qos.logback.core.status.NopStatusListener"/>
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%d{yyyy-MM-dd'T'HH:mm:ss.SSSX,UTC} %-5level %msg%n</pattern>
    </encoder>
  </appender>
  <logger name="org.tallystick.node" level="${tallystick.log:-INFO}"/>
  <!-- It warns each time that it closes a connection whose other end has stopped reading. -->
  <logger name="io.netty.handler.ssl.SslHandler" level="ERROR"/>
  <root level="WARN">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
