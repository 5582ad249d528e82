"""echo.py LIBRARY SERVERS TOPIC [USER]

Sends the text of the file `step` five times a second, and prints what its group reads. But for two timeouts the clients have their
default settings. They are never replaced, whatever they report.
"""
import asyncio, logging, pathlib, ssl, sys, threading, time

library, servers, topic, *user = sys.argv[1:]
logging.basicConfig(level=logging.WARNING, format="%(asctime)s %(message)s")
PAUSE_SECONDS = 0.2


def step():
    return pathlib.Path("step").read_bytes()


def show(value):
    print("read", value.decode(), flush=True)


def keep_sending(send):
    while True:
        try:
            send(step())
        except Exception as error:
            logging.error(repr(error))
        time.sleep(PAUSE_SECONDS)


def login():
    if not user:
        return {}
    return dict(security_protocol="SASL_SSL", sasl_mechanism="PLAIN", sasl_plain_username=user[0], sasl_plain_password="secret",
                ssl_context=ssl.create_default_context(cafile="cert.pem"))


def librdkafka():
    from confluent_kafka import Consumer, Producer
    settings = {"bootstrap.servers": servers}
    if user:
        settings |= {"security.protocol": "SASL_SSL", "sasl.mechanism": "PLAIN", "sasl.username": user[0], "sasl.password": "secret",
                     "ssl.ca.location": "cert.pem"}
    producer, consumer = Producer(settings), Consumer(settings | {"group.id": topic})

    def send(value):
        producer.produce(topic, value)
        producer.poll(0)
    threading.Thread(target=keep_sending, args=[send], daemon=True).start()
    consumer.subscribe([topic])
    while True:
        record = consumer.poll(1)
        if record is not None:
            logging.error(record.error()) if record.error() else show(record.value())


def kafka_python():
    from kafka import KafkaConsumer, KafkaProducer
    # By default its first connection must be made within 2 s, which a busy machine can miss.
    settings = dict(bootstrap_servers=servers.split(","), api_version_auto_timeout_ms=30_000, **login())
    producer = KafkaProducer(**settings)
    threading.Thread(target=keep_sending, args=[lambda value: producer.send(topic, value).get()], daemon=True).start()
    # By default it would wait for five minutes for each request to a frozen broker.
    for record in KafkaConsumer(topic, group_id=topic, request_timeout_ms=30_000, **settings):
        show(record.value)


async def aiokafka():
    from aiokafka import AIOKafkaConsumer, AIOKafkaProducer
    loop = asyncio.get_running_loop()
    async with (AIOKafkaProducer(bootstrap_servers=servers, **login()) as producer,
                AIOKafkaConsumer(topic, bootstrap_servers=servers, group_id=topic, **login()) as consumer):
        def send(value):
            asyncio.run_coroutine_threadsafe(producer.send_and_wait(topic, value), loop).result()
        threading.Thread(target=keep_sending, args=[send], daemon=True).start()
        async for record in consumer:
            show(record.value)


{"librdkafka": librdkafka, "kafka-python": kafka_python, "aiokafka": lambda: asyncio.run(aiokafka())}[library]()
